// Package tomlfile reads and writes the configuration files of every program.
package tomlfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"

	"github.com/nimbara/nimbara/internal/base/atomicfile"
)

// Load decodes the file at path into target. It accepts a UTF-8 byte order mark
// and CRLF, and rejects unknown keys. Errors name the line but never quote it,
// because it may hold a secret.
func Load(path string, target any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read configuration: %w", err)
	}
	if !utf8.Valid(content) || bytes.IndexByte(content, 0) >= 0 {
		return fmt.Errorf("%s is not UTF-8 text: save it with the UTF-8 encoding", path)
	}
	content = bytes.TrimPrefix(content, []byte("\uFEFF"))
	err = toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(target)
	if unknown, found := errors.AsType[*toml.StrictMissingError](err); found {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s line %d: unknown key %q", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, found := errors.AsType[*toml.DecodeError](err); found {
		line, column := invalid.Position()
		return fmt.Errorf("%s line %d column %d: %w", path, line, column, invalid)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Save writes value to path with mode 0600, atomically and durably.
func Save(path string, value any) error {
	content, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return atomicfile.Write(path, content)
}
