package fleet

import "slices"

// Notice explains a fact to the node's owner.
type Notice struct {
	Fact    Facts
	Name    string
	Meaning string
	Action  string
}

// OnlineNotice follows the end of an outage. No fact implies it.
var OnlineNotice = Notice{Name: "online", Meaning: "The node is online again.", Action: "Nothing."}

// notices is ordered from most to least restrictive.
var notices = []Notice{
	{
		Fact: Exited, Name: "exited",
		Meaning: "The exit is complete, and held pay is released when the period closes.",
		Action:  "Once the node's status shows a payout address, stop the node and delete its data.",
	},
	{
		Fact: Disqualified, Name: "disqualified",
		Meaning: "The node has left the network. It gets no pieces and no storage pay, and held pay is forfeited.",
		Action: "If its data is intact, keep it running and ask the network's operator to reinstate it. " +
			"Otherwise, once its status shows a payout address, delete its data and create a new node.",
	},
	{
		Fact: Suspended, Name: "suspended",
		Meaning: "The node gets no new pieces and no storage pay. If audits caused this, the failed pieces are " +
			"checked again, and the node is then reinstated or disqualified.",
		Action: "Keep the node running, and check that its disk is mounted and complete. " +
			"If the network's operator suspended it, only the operator can reinstate it.",
	},
	{
		Fact: Unreachable, Name: "unreachable",
		Meaning: "At the node's last heartbeat, the network could not connect to it, so it counts as offline.",
		Action: "Check port forwarding, the firewall and DNS, " +
			`or correct the address with "nimbara-node configure --address".`,
	},
	{
		Fact: Offline, Name: "offline",
		Meaning: "The node gets no new pieces and no storage pay. Its pieces are gradually rebuilt elsewhere, " +
			"and a long outage disqualifies it.",
		Action: "Start the node, and check its internet connection.",
	},
	{
		Fact: Unserving, Name: "unserving",
		Meaning: "Too many reads fail or are too slow, so the node gets no new pieces. " +
			"Unless most nodes failed together, its storage pay is deferred, and lost if it does not recover in time.",
		Action: "Check the node's link, its send_limit and its disk. The state ends once reads succeed.",
	},
	{
		Fact: ContainmentOverdue, Name: "audit_overdue",
		Meaning: "The node has left an audit unanswered for too long, so it gets no new pieces and no storage pay.",
		Action:  "Check the node's disk and link. The state ends once it answers the audit.",
	},
	{
		Fact: Outdated, Name: "outdated",
		Meaning: "The node gets no new pieces. It keeps its pieces and is paid for them.",
		Action:  "Install the current release of nimbara-node and restart it.",
	},
}

// ListNotices returns the notices that facts imply. A final fact hides all others.
func (facts Facts) ListNotices() []Notice {
	if facts.IsFinal() {
		facts &= finalFacts
	}
	var implied []Notice
	for _, notice := range notices {
		if facts.HasAny(notice.Fact) {
			implied = append(implied, notice)
		}
	}
	return implied
}

// GetNotice returns the notice with name, which is from ListNotices or OnlineNotice.
func GetNotice(name string) Notice {
	index := slices.IndexFunc(notices, func(notice Notice) bool { return notice.Name == name })
	if index < 0 {
		return OnlineNotice
	}
	return notices[index]
}
