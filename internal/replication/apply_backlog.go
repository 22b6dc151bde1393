package replication

// IsApplyBehind is that of consensus.Node.
func (h *Host) IsApplyBehind() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.node.IsApplyBehind()
}
