package coordinator

// adminAccess classifies a method that role admin may call.
type adminAccess uint8

const (
	// accessChange is recorded in the admin log. It is the default, so that a new method is
	// logged and closed to role viewer until it is listed in adminMethods.
	accessChange adminAccess = iota
	// accessPrivateRead returns keys, orders, segment records or the admin log.
	accessPrivateRead
	// accessView is a read that role viewer may call too.
	accessView
)

var adminMethods = map[string]adminAccess{
	"/nimbara.admin.v1.Admin/GetSettings":                           accessView,
	"/nimbara.admin.v1.Admin/ListAccounts":                          accessView,
	"/nimbara.admin.v1.Admin/ListNodes":                             accessView,
	"/nimbara.admin.v1.Admin/ListRegionRules":                       accessView,
	"/nimbara.audit.v1.AuditAdmin/GetAuditStatus":                   accessView,
	"/nimbara.audit.v1.AuditAdmin/GetNodeAudit":                     accessView,
	"/nimbara.audit.v1.AuditAdmin/ListNodeAudits":                   accessView,
	"/nimbara.control.v1.GatewayAdmin/ListGateways":                 accessView,
	"/nimbara.event.v1.Webhooks/GetDelivery":                        accessView,
	"/nimbara.gc.v1.GarbageAdmin/GetStatus":                         accessView,
	"/nimbara.repair.v1.ReportService/GetShardReport":               accessView,
	"/nimbara.repair.v1.WorkerService/ListWorkers":                  accessView,
	"/nimbara.replication.v1.CoordinatorAdmin/GetReplicationStatus": accessView,
	"/nimbara.restore.v1.Reconciliation/GetProgress":                accessView,
	"/nimbara.security.v1.Secrets/GetSecretsStatus":                 accessView,
	"/nimbara.security.v1.Security/GetAccessLock":                   accessView,
	"/nimbara.shard.v1.Inspection/CountObjects":                     accessView,
	"/nimbara.shard.v1.Inspection/FindAtRiskObjects":                accessView,

	"/nimbara.admin.v1.Admin/GetAccount":                 accessPrivateRead,
	"/nimbara.admin.v1.Admin/ListJoinTokens":             accessPrivateRead,
	"/nimbara.control.v1.Fleet/WatchFleet":               accessPrivateRead,
	"/nimbara.event.v1.Webhooks/GetWebhook":              accessPrivateRead,
	"/nimbara.ledger.v1.Ledger/GetStatement":             accessPrivateRead,
	"/nimbara.ledger.v1.Ledger/ListPeriods":              accessPrivateRead,
	"/nimbara.replication.v1.CoordinatorAdmin/DumpGroup": accessPrivateRead,
	"/nimbara.restore.v1.Reconciliation/FindLostUploads": accessPrivateRead,
	"/nimbara.security.v1.Secrets/ListOutdatedKeys":      accessPrivateRead,
	"/nimbara.security.v1.Security/GetOrderKeys":         accessPrivateRead,
	"/nimbara.security.v1.Security/ListChanges":          accessPrivateRead,
	"/nimbara.security.v1.Security/ListRevocations":      accessPrivateRead,
	"/nimbara.shard.v1.Inspection/AssessImpact":          accessPrivateRead,
	"/nimbara.shard.v1.Inspection/GetObjectSegments":     accessPrivateRead,
	"/nimbara.shard.v1.Inspection/ResolveBucket":         accessPrivateRead,
	"/nimbara.shard.v1.Inspection/ScanSegments":          accessPrivateRead,

	"/nimbara.replication.v1.CoordinatorAdmin/SnapshotGroups": accessPrivateRead,
	"/nimbara.replication.v1.CoordinatorAdmin/PrepareCut":     accessPrivateRead,
	"/nimbara.replication.v1.CoordinatorAdmin/MarkCut":        accessPrivateRead,
	"/nimbara.replication.v1.CoordinatorAdmin/TakeCut":        accessPrivateRead,
	"/nimbara.replication.v1.CoordinatorAdmin/ReadChanges":    accessPrivateRead,
	// It is a change, but one every few seconds would displace the operators' commands from the admin log.
	"/nimbara.restore.v1.Reconciliation/RecordRestorePoint": accessPrivateRead,
}
