package coordinator

import "github.com/nimbara/nimbara/internal/auth/pki"

var (
	forAnyone = audience{isPublic: true}
	forNodes  = audience{admitsNodes: true}
)

func forRoles(roles ...pki.Role) audience { return audience{roles: roles} }

// audiences says who may call each gRPC service of a coordinator. adminMethods adds role viewer.
var audiences = map[string]audience{
	"nimbara.cluster.v1.Topology":  forAnyone,
	"nimbara.control.v1.Accounts":  forAnyone,
	"nimbara.control.v1.Buckets":   forAnyone,
	"nimbara.metadata.v1.Metadata": forAnyone,

	"nimbara.node.v1.NodeService":   forNodes,
	"nimbara.node.v1.FilterService": forNodes,

	"nimbara.call.v1.Calls":          forRoles(pki.RoleGateway),
	"nimbara.control.v1.Credentials": forRoles(pki.RoleGateway),
	"nimbara.control.v1.Gateways":    forRoles(pki.RoleGateway),
	"nimbara.metadata.v1.UploadRing": forRoles(pki.RoleGateway),

	"nimbara.repair.v1.CustomerLoadService": forRoles(pki.RoleGateway),
	"nimbara.repair.v1.RepairLoadService":   forRoles(pki.RoleWorker),

	"nimbara.cluster.v1.Reachability": forRoles(pki.RoleGateway, pki.RoleWorker),

	"nimbara.audit.v1.AuditWork":        forRoles(pki.RoleWorker),
	"nimbara.control.v1.Probes":         forRoles(pki.RoleWorker),
	"nimbara.repair.v1.WorkService":     forRoles(pki.RoleWorker),
	"nimbara.audit.v1.ServiceReports":   forRoles(pki.RoleWorker, pki.RoleGateway, pki.RoleCoordinator),
	"nimbara.audit.v1.AuditSuspects":    forRoles(pki.RoleWorker, pki.RoleCoordinator),
	"nimbara.repair.v1.ScheduleService": forRoles(pki.RoleWorker, pki.RoleCoordinator),
	"nimbara.control.v1.Fleet":          forRoles(pki.RoleWorker, pki.RoleAdmin),
	"nimbara.repair.v1.WorkerService":   forRoles(pki.RoleWorker, pki.RoleAdmin),
	"nimbara.repair.v1.ReportService":   forRoles(pki.RoleWorker, pki.RoleAdmin, pki.RoleCoordinator),

	"nimbara.admin.v1.Admin":                  forRoles(pki.RoleAdmin),
	"nimbara.audit.v1.AuditAdmin":             forRoles(pki.RoleAdmin),
	"nimbara.replication.v1.CoordinatorAdmin": forRoles(pki.RoleAdmin),
	"nimbara.control.v1.GatewayAdmin":         forRoles(pki.RoleAdmin),
	"nimbara.event.v1.Webhooks":               forRoles(pki.RoleAdmin),
	"nimbara.gc.v1.GarbageAdmin":              forRoles(pki.RoleAdmin),
	"nimbara.ledger.v1.Ledger":                forRoles(pki.RoleAdmin),
	"nimbara.restore.v1.Reconciliation":       forRoles(pki.RoleAdmin),
	"nimbara.security.v1.Secrets":             forRoles(pki.RoleAdmin),
	"nimbara.security.v1.Security":            forRoles(pki.RoleAdmin),
	"nimbara.shard.v1.Inspection":             forRoles(pki.RoleAdmin),
	"nimbara.shard.v1.LostObjects":            forRoles(pki.RoleAdmin),

	"nimbara.audit.v1.AuditFallback":     forRoles(pki.RoleCoordinator),
	"nimbara.audit.v1.AuditScrub":        forRoles(pki.RoleCoordinator),
	"nimbara.audit.v1.AuditShard":        forRoles(pki.RoleCoordinator),
	"nimbara.cluster.v1.Fencing":         forRoles(pki.RoleCoordinator),
	"nimbara.control.v1.ControlPeer":     forRoles(pki.RoleCoordinator),
	"nimbara.replication.v1.Replication": forRoles(pki.RoleCoordinator),
	"nimbara.replication.v1.CutPeer":     forRoles(pki.RoleCoordinator),
	"nimbara.gc.v1.FilterBuilder":        forRoles(pki.RoleCoordinator),
	"nimbara.security.v1.ChangeLog":      forRoles(pki.RoleCoordinator),
	"nimbara.security.v1.SecretsPeer":    forRoles(pki.RoleCoordinator),
	"nimbara.shard.v1.Shards":            forRoles(pki.RoleCoordinator),
}
