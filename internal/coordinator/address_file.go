package coordinator

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/nimbara/nimbara/internal/base/atomicfile"
	"github.com/nimbara/nimbara/internal/replication"
)

const addressFileName = "member-addresses.json"

// addressFile keeps the resolved addresses across a restart. Otherwise a member that is down would
// return to a former address. An error is only logged, because each address is resolved
// again once its member answers.
type addressFile struct {
	path   string
	logger *slog.Logger
	// resolutions is the content of the file.
	resolutions []replication.AddressResolution
}

func loadAddressFile(dataDirectory string, logger *slog.Logger) *addressFile {
	file := &addressFile{path: filepath.Join(dataDirectory, addressFileName), logger: logger}
	content, err := os.ReadFile(file.path)
	if err == nil {
		err = json.Unmarshal(content, &file.resolutions)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		file.resolutions = nil
		logger.Warn("cannot read the resolved member addresses", "path", file.path, "error", err)
	}
	return file
}

func (file *addressFile) saveResolutions(resolutions []replication.AddressResolution) {
	if slices.Equal(resolutions, file.resolutions) {
		return
	}
	content, err := json.Marshal(resolutions)
	if err == nil {
		err = atomicfile.Write(file.path, content)
	}
	if err != nil {
		file.logger.Warn("cannot save the resolved member addresses", "path", file.path, "error", err)
		return
	}
	file.resolutions = resolutions
}
