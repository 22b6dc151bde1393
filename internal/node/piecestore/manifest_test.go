package piecestore

import (
	"bytes"
	"errors"
	"maps"
	"testing"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/model/ids"
)

var testOwner = Owner{Cluster: "first", Node: ids.NodeID{1}}

func readAllFiles(root *memoryDirectory) map[string]string {
	contents := map[string]string{}
	for name, file := range root.files {
		contents[name] = string(file.content)
	}
	return contents
}

// requireRefusal also checks that the refused directory is unchanged.
func requireRefusal(t *testing.T, root *memoryDirectory, options Options, expected error) {
	t.Helper()
	contents := readAllFiles(root)
	if _, err := openDirectory(root, options); !errors.Is(err, expected) {
		t.Fatalf("Open returned %v, expected %v", err, expected)
	}
	if !maps.Equal(readAllFiles(root), contents) {
		t.Fatal("Open changed the files of a directory that it refused")
	}
}

func TestManifestBindsStoreToItsOwner(t *testing.T) {
	root := newMemoryDirectory()
	store, err := openDirectory(root, Options{Owner: testOwner})
	testcheck.RequireNoError(t, err)
	testcheck.RequireNoError(t, store.SaveManifest(7))
	root = root.cloneAfterPowerLoss(nil)
	requireRefusal(t, root, Options{Owner: Owner{Cluster: "second", Node: testOwner.Node}}, ErrOtherOwner)
	requireRefusal(t, root, Options{Owner: Owner{Cluster: testOwner.Cluster, Node: ids.NodeID{2}}}, ErrOtherOwner)
	store, err = openDirectory(root, Options{Owner: testOwner, RequiredContent: RequireManifest})
	testcheck.RequireNoError(t, err)
	if manifest, _ := store.GetManifest(); manifest.Counter != 7 {
		t.Fatalf("counter is %d, expected 7", manifest.Counter)
	}
	root.files[ManifestFileName].content = []byte(`{"format":2,"node":{}}`)
	requireRefusal(t, root, Options{Owner: testOwner}, ErrNewerFormat)
	root.files[ManifestFileName].content = []byte(`{"form`)
	requireRefusal(t, root, Options{Owner: testOwner}, ErrUnidentified)
}

func TestOpenRefusesLogsOfNewerFormat(t *testing.T) {
	root := newMemoryDirectory()
	store := openTestStore(t, root, smallAllocation)
	putEachPiece(t, store, newPieces(100, 5000)...)
	testcheck.RequireNoError(t, store.Compact(t.Context()))
	for _, file := range root.files {
		file.content = bytes.ReplaceAll(file.content, []byte(recordMagic), []byte("NBP\x02"))
		file.content = bytes.ReplaceAll(file.content, []byte(indexMagic), []byte("NBI\x02"))
	}
	requireRefusal(t, root, Options{}, ErrNewerFormat)
}

func FuzzParseManifest(f *testing.F) {
	f.Add([]byte(`{"format":1,"cluster":"first","node":"` + testOwner.Node.String() + `","counter":7}`))
	f.Add([]byte(`{"format":1,"node":"00"}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		manifest, err := parseManifest(content)
		isRefused := errors.Is(err, ErrNewerFormat) || errors.Is(err, ErrUnidentified)
		if !isRefused && (err != nil || manifest.Format != formatVersion) {
			t.Fatalf("parseManifest returned %+v and error %v, expected this format or a refusal", manifest, err)
		}
	})
}
