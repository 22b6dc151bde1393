package piecestore

// Usage is the store's account of its space.
type Usage struct {
	// PieceCount and PieceBytes include the trash. PieceBytes includes record
	// headers and hashes.
	PieceCount int64 `json:"piece_count"`
	PieceBytes int64 `json:"piece_bytes"`
	TrashCount int64 `json:"trash_count"`
	TrashBytes int64 `json:"trash_bytes"`
	// DiskBytes is the size of all files, with the space that compaction can reclaim.
	DiskBytes int64 `json:"disk_bytes"`
	// FreeBytes is what puts can still add, within the allocation and the disk. It is 0
	// while writes fail.
	FreeBytes int64 `json:"free_bytes"`
}

// GetUsage returns the current usage, and measures the disk's free space again.
func (store *Store) GetUsage() Usage {
	availableBytes, err := store.directory.GetAvailableBytes()
	if err != nil {
		store.logger.Warn("free disk space is unknown; refusing new pieces", "error", err)
	}
	store.mutex.Lock()
	defer store.mutex.Unlock()
	store.availableBytes = availableBytes
	usage := store.usage
	if store.faults.write == nil {
		usage.FreeBytes = store.getFreeBytes()
	}
	return usage
}

// GetGrowthSignal returns a channel that receives whenever appends have taken another
// 1/growthSignalsPerAllocation of the allocation.
func (store *Store) GetGrowthSignal() <-chan struct{} { return store.growthSignal }

// recordGrowth counts an append of size bytes. The caller holds mutex.
func (store *Store) recordGrowth(size int64) {
	store.unsignaledBytes += size
	if store.unsignaledBytes >= store.allocation/growthSignalsPerAllocation {
		store.unsignaledBytes = 0
		signalChannel(store.growthSignal)
	}
}

func getLogSizeLimit(allocation int64) int64 {
	limit := min(max(allocation/logsPerAllocation, minLogSizeLimit), usualLogSizeLimit)
	return min(max(limit, allocation/maxLogCount), maxLogSizeLimit)
}

func getCompactionReserve(logSizeLimit int64) int64 { return logSizeLimit + logSizeLimit/2 }

// GetUsableBytes returns the Usage.FreeBytes of an empty store on a disk larger than allocation.
func GetUsableBytes(allocation int64) int64 {
	return max(allocation-getCompactionReserve(getLogSizeLimit(allocation)), 0)
}

// getFreeBytes keeps room for the copy of one log, and for the derived files that
// are not written yet. The caller holds mutex.
func (store *Store) getFreeBytes() int64 {
	reserve := getCompactionReserve(store.logSizeLimit)
	return max(min(store.allocation-store.usage.DiskBytes, store.availableBytes)-reserve, 0)
}

// resizeFile sets a file's recorded size. The caller holds mutex.
func (store *Store) resizeFile(recordedSize *int64, size int64) {
	store.usage.DiskBytes += size - *recordedSize
	store.availableBytes -= size - *recordedSize
	*recordedSize = size
}
