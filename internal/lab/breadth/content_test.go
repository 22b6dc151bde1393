package breadth

import (
	"bytes"
	"io"
	"testing"
)

func TestCheckContentAcceptsOnlyTheExactRange(t *testing.T) {
	whole, err := io.ReadAll(newContentReader("key", 0, 1000))
	if err != nil {
		t.Fatal(err)
	}
	corrupt := bytes.Clone(whole[37:137])
	corrupt[99] ^= 1
	for name, answer := range map[string][]byte{"exact": whole[37:137], "short": whole[37:136], "long": whole[37:138], "shifted": whole[36:136], "corrupt": corrupt} {
		err := checkContent("key", 37, 100, func(output io.Writer) error {
			_, err := output.Write(answer)
			return err
		})
		if (err == nil) != (name == "exact") {
			t.Errorf("checkContent of the %s answer returned %v", name, err)
		}
	}
}
