package disks

import (
	"time"

	"github.com/nimbara/nimbara/internal/node/piecestore"
)

// delayedFile passes a method that it does not override to the real file, at no cost. A new
// method of piecestore.File that reads or syncs must be added here. Prefetch has no effect on the
// model, so the read that follows it takes the whole time.
type delayedFile struct {
	piecestore.File
	disk  *Disk
	state fileState
}

// WrapFile puts the file opened on the disk. It is a value for storagenode.Options.WrapFile.
func (disk *Disk) WrapFile(name string, opened piecestore.File) piecestore.File {
	return &delayedFile{File: opened, disk: disk, state: fileState{name: name, dirtyPages: map[int64]bool{}}}
}

func (file *delayedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := file.File.ReadAt(buffer, offset)
	time.Sleep(time.Until(file.disk.scheduleRead(file.state.name, offset, byteCount)))
	return byteCount, err
}

func (file *delayedFile) TryReadAt(buffer []byte, offset int64) bool {
	return file.disk.isReadable(file.state.name, offset, len(buffer)) && file.File.TryReadAt(buffer, offset)
}

func (file *delayedFile) WriteAt(buffer []byte, offset int64) (int, error) {
	byteCount, err := file.File.WriteAt(buffer, offset)
	file.disk.recordWrite(&file.state, offset, byteCount)
	return byteCount, err
}

func (file *delayedFile) Truncate(size int64) error {
	file.disk.recordTruncation(&file.state, size)
	return file.File.Truncate(size)
}

// WriteBack covers all dirty pages of the file.
func (file *delayedFile) WriteBack(offset, size int64) error {
	writtenAt := file.disk.scheduleWriteBack(&file.state)
	err := file.File.WriteBack(offset, size)
	time.Sleep(time.Until(writtenAt))
	return err
}

func (file *delayedFile) SyncData() error {
	durableAt := file.disk.scheduleSync(&file.state)
	err := file.File.SyncData()
	time.Sleep(time.Until(durableAt))
	return err
}
