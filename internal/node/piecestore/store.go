package piecestore

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nimbara/nimbara/internal/model/clustertime"
	"github.com/nimbara/nimbara/internal/model/ids"
)

var (
	// ErrNotFound is returned for a piece that is neither live nor in the trash.
	ErrNotFound = errors.New("piece not found")
	// ErrConflict is returned for a put of a stored piece with another root.
	ErrConflict = errors.New("piece is stored under another root")
	// ErrFull is returned for a put that exceeds the allocation or the disk.
	ErrFull = errors.New("no space for the piece")
	// ErrTooLarge is returned for a put that exceeds a limit of the record format.
	ErrTooLarge = errors.New("piece is too large")
	// ErrCorrupt is returned for a record or a file that fails its checksum.
	ErrCorrupt = errors.New("checksum mismatch")
	// ErrWouldBlock is returned by TryOpenPiece instead of waiting for the disk.
	ErrWouldBlock = errors.New("piece is not in memory")
	// ErrLocked is returned by Open while another process has the store open.
	ErrLocked = errors.New("directory is in use by another process")
)

const (
	// A log is 1/logsPerAllocation of the allocation, within these bounds. One log
	// is kept free for compaction, and recovery reads one log.
	logsPerAllocation = 32
	minLogSizeLimit   = 64 << 10
	usualLogSizeLimit = 256 << 20
	// A start takes a hard disk a seek for each 30 logs in the directory. So the logs of a store
	// above 4 TiB are larger, up to maxLogSizeLimit, whose scan after a crash takes 7 s.
	maxLogCount     = 16 << 10
	maxLogSizeLimit = 1 << 30
	// visitBatchLength bounds the time for which an index scan blocks other callers.
	visitBatchLength = 2048
	// growthSignalsPerAllocation makes a step a fifth of the space reserved for repair.
	growthSignalsPerAllocation = 50
)

// Options configures a Store.
type Options struct {
	// Allocation is the number of bytes that the store's files may occupy.
	Allocation int64
	Logger     *slog.Logger
	// WrapFile, if set, decorates every file that the store opens.
	WrapFile func(name string, opened File) File
	// Owner must be the owner in the store's manifest, if it has one.
	Owner Owner
	// RequiredContent tells a new store from a directory that lacks the expected one.
	RequiredContent RequiredContent
	// AcceptsLoss prevents ErrIncomplete. The next saved manifest lists only what the store has.
	AcceptsLoss bool
	// HasStaleInventory makes Open ignore the saved inventory. It must be set if a release without
	// inventories has run since it was saved, because such a release compacts without tombstones.
	HasStaleInventory bool
	// ReportProgress, if set, is called every progressInterval while Open reads the logs.
	ReportProgress func(completedLogCount, logCount int)

	// prefetchCount replaces defaultPrefetchCount. 1 makes the order of reads repeatable.
	prefetchCount int
	// maxUncopiedCount replaces defaultMaxUncopiedCount.
	maxUncopiedCount int
	// stepBytes replaces defaultStepBytes.
	stepBytes int64
}

// shardState holds the pieces of one metadata shard.
type shardState struct {
	index pieceIndex
	// trashTimes has the shard time of each filter that trashed a piece.
	trashTimes []clustertime.Time
	// filterTime is the shard time of the last filter that was applied.
	filterTime    clustertime.Time
	trashFileSize int64

	// The remaining fields are guarded by Store.maintenanceMutex.
	// isTrashFileStale holds from a change of the trash until it has been written.
	isTrashFileStale bool
	// unsavedPurgedRows awaits the next write of the trash file.
	unsavedPurgedRows []byte
	// historyID is that of the last filter since Open, or 0.
	historyID uint64
	// matchCounts has, for each trashed piece that the last filter contained, the number
	// of consecutive filters that did.
	matchCounts map[ids.PieceID]int
}

// Store is a directory of pieces. Its methods are safe for concurrent use.
//
// The lock order is compactionMutex, maintenanceMutex, manifestMutex, commitToken, mutex.
type Store struct {
	directory    directory
	files        fileCache
	readAhead    readAheadCache
	logger       *slog.Logger
	allocation   int64
	logSizeLimit int64
	stepBytes    int64
	owner        Owner
	// recoveryFault is set if Open could not sync what it recovered. The index may then
	// name records that are not durable, so no log is written or removed until the next Open.
	recoveryFault error
	// acceptedLoss is the ErrIncomplete that Options.AcceptsLoss has prevented, or nil.
	acceptedLoss error
	// lastErasedLog is LogSummary.LastErasedLog. Only Open writes it.
	lastErasedLog logNumber
	// supersededEntries awaits restoreSupersededRecords during Open.
	supersededEntries []entry
	openedAt          time.Time

	// compactionMutex serializes Compact, the only operation that removes logs.
	compactionMutex sync.Mutex
	// obsoleteFiles is guarded by compactionMutex. It has the sizes of the tombstones and of the
	// ID files without a log, which Open needs until the next inventory is durable.
	obsoleteFiles map[string]int64
	// reserveSize is the size of the reserve file, guarded by compactionMutex.
	reserveSize int64
	checkpoint  checkpointState
	// manifestMutex serializes the writes of the manifest, so none saves an older inventory.
	manifestMutex sync.Mutex
	// savedInventory is the content of the inventory file, guarded by manifestMutex.
	savedInventory []byte
	// maintenanceMutex serializes the operations that remove index entries or logs,
	// or write derived files.
	maintenanceMutex  sync.Mutex
	maintenanceNeeded chan struct{}
	probeNeeded       chan struct{}
	growthSignal      chan struct{}

	queueMutex sync.Mutex
	queue      []*commitRequest
	// commitToken has capacity 1. A goroutine that has sent to it owns writer.
	commitToken chan struct{}
	writer      logWriter
	putCount    atomic.Int64
	// commitCount counts the commit groups that have ended.
	commitCount atomic.Int64
	// hasRequests is set by each put and each read of a client, and cleared by each read of compaction.
	hasRequests atomic.Bool

	// mutex guards the remaining fields. It is never held during I/O.
	mutex     sync.RWMutex
	shards    map[ids.ShardID]*shardState
	logs      map[logNumber]*logFile
	activeLog *logFile
	usage     Usage
	faults    diskFaults
	// unreadLogs are the logs with unreadable pages.
	unreadLogs []*logFile
	// manifest is nil until the store has one.
	manifest          *Manifest
	manifestFileSize  int64
	inventoryFileSize int64
	// hasStaleInventory is set while the saved manifest has a LogSummary that Open has ignored.
	hasStaleInventory bool
	// damagedPieces awaits TakeDamagedPieces.
	damagedPieces map[ids.PieceID]struct{}
	// availableBytes estimates the file system's free space between calls of GetUsage.
	availableBytes int64
	// reservedBytes is from SetReservedBytes.
	reservedBytes int64
	// unsignaledBytes counts the appends since the last growth signal.
	unsignaledBytes int64
}

// Open locks and recovers the store in the existing directory path.
func Open(path string, options Options) (*Store, error) {
	locked, err := lockDirectory(path)
	if err != nil {
		return nil, fmt.Errorf("open piece store %s: %w", path, err)
	}
	store, err := openDirectory(locked, options)
	if err != nil {
		return nil, fmt.Errorf("open piece store %s: %w", path, err)
	}
	return store, nil
}

func openDirectory(root directory, options Options) (*Store, error) {
	if options.WrapFile != nil {
		root = wrappedDirectory{directory: root, wrapFile: options.WrapFile}
	}
	store := &Store{
		directory:         root,
		files:             fileCache{directory: root},
		readAhead:         readAheadCache{loadSlots: make(chan struct{}, maxLoadCount)},
		logger:            cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		allocation:        options.Allocation,
		logSizeLimit:      getLogSizeLimit(options.Allocation),
		stepBytes:         cmp.Or(options.stepBytes, defaultStepBytes),
		owner:             options.Owner,
		maintenanceNeeded: make(chan struct{}, 1),
		growthSignal:      make(chan struct{}, 1),
		probeNeeded:       make(chan struct{}, 1),
		commitToken:       make(chan struct{}, 1),
		shards:            map[ids.ShardID]*shardState{},
		logs:              map[logNumber]*logFile{},
		obsoleteFiles:     map[string]int64{},
		checkpoint:        checkpointState{maxUncopiedCount: cmp.Or(options.maxUncopiedCount, defaultMaxUncopiedCount)},
		damagedPieces:     map[ids.PieceID]struct{}{},
	}
	err := store.recoverState(options)
	if err == nil {
		store.availableBytes, err = root.GetAvailableBytes()
	}
	if err != nil {
		return nil, errors.Join(err, store.Close())
	}
	store.openedAt = time.Now()
	store.restoreSupersededRecords()
	store.requestMaintenance()
	return store, nil
}

// Close releases the files and the lock. All other calls must have returned, and
// all readers must be closed. It writes nothing: Open treats every start as a
// recovery from a crash.
func (store *Store) Close() error {
	store.detachWriter()
	store.files.closeUnusedFiles()
	return store.directory.Close()
}

// listLogs returns the selected logs in order. isSelected runs with mutex held.
func (store *Store) listLogs(isSelected func(*logFile) bool) []*logFile {
	store.mutex.RLock()
	defer store.mutex.RUnlock()
	var logs []*logFile
	for _, log := range store.logs {
		if isSelected(log) {
			logs = append(logs, log)
		}
	}
	slices.SortFunc(logs, compareLogs)
	return logs
}

func compareLogs(left, right *logFile) int { return cmp.Compare(left.number, right.number) }
