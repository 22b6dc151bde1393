package servicecmd

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"gopkg.in/natefinch/lumberjack.v2"

	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestLogFileFollowsChangesOfItsPath(t *testing.T) {
	for name, change := range map[string]func(path string) error{
		"removal":    os.Remove,
		"rename":     func(path string) error { return os.Rename(path, path+".1") },
		"truncation": func(path string) error { return os.Truncate(path, 0) },
	} {
		rotation := &lumberjack.Logger{Filename: filepath.Join(t.TempDir(), "access.log")}
		file := openLogFile(rotation)
		_, err := io.WriteString(file, "first\n")
		testcheck.RequireNoError(t, err)
		testcheck.RequireNoError(t, change(rotation.Filename))
		_, err = io.WriteString(file, "second\n")
		testcheck.RequireNoError(t, err)
		if content, err := os.ReadFile(rotation.Filename); string(content) != "second\n" {
			t.Errorf("after a %s, reading the log returned %q and %v, expected only the second line", name, content, err)
		}
		testcheck.RequireNoError(t, rotation.Close())
	}
}

func TestLogPipeIsNotRotated(t *testing.T) {
	const lineSize, lineCount = 1 << 19, 3
	path := filepath.Join(t.TempDir(), "pipe")
	testcheck.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	testcheck.RequireNoError(t, err)
	defer pipe.Close()
	go func() { _, _ = io.Copy(io.Discard, pipe) }()
	file := openLogFile(&lumberjack.Logger{Filename: path, MaxSize: 1})
	for range lineCount {
		_, err := io.WriteString(file, strings.Repeat("x", lineSize))
		testcheck.RequireNoError(t, err)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() {
		t.Errorf("the pipe has been replaced (error %v)", err)
	}
}
