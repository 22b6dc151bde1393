package feature

import (
	_ "embed"
	"fmt"
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// The schema of a released version never changes. Its lines are "message NAME FIELD_NUMBER...",
// "enum NAME VALUE_NUMBER..." and "setting NAME DEFAULT".
var (
	//go:embed version1.txt
	version1Schema string
	//go:embed version2.txt
	version2Schema string
	//go:embed version3.txt
	version3Schema string
	//go:embed version4.txt
	version4Schema string
)

// releasedSchemas has one element for each version below Latest, in ascending order.
// A field, enum value or setting that none of them lists belongs to Latest.
var releasedSchemas = []schema{
	parseSchema(Version1, version1Schema),
	parseSchema(Version2, version2Schema),
	parseSchema(Version3, version3Schema),
	parseSchema(Version4, version4Schema),
}

// schema lists what the commands of one version can contain.
type schema struct {
	version         uint32
	elements        map[element]bool
	settingDefaults map[string]string
}

// element is a field of a message or a value of an enum.
type element struct {
	parent protoreflect.FullName
	number int32
}

func parseSchema(version uint32, text string) schema {
	parsed := schema{version: version, elements: map[element]bool{}, settingDefaults: map[string]string{}}
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		if words[0] == "setting" {
			parsed.settingDefaults[words[1]] = strings.Join(words[2:], " ")
			continue
		}
		for _, word := range words[2:] {
			number, err := strconv.ParseInt(word, 10, 32)
			if err != nil {
				panic(fmt.Sprintf("schema of feature version %d, line %q: %v", version, line, err))
			}
			parsed.elements[element{protoreflect.FullName(words[1]), int32(number)}] = true
		}
	}
	return parsed
}

// getVersion returns the first version that has the element.
func (key element) getVersion() uint32 {
	for _, released := range releasedSchemas {
		if released.elements[key] {
			return released.version
		}
	}
	return Latest
}

// GetSettingVersion returns the first version that has the setting name.
func GetSettingVersion(name string) uint32 {
	for _, released := range releasedSchemas {
		if _, found := released.settingDefaults[name]; found {
			return released.version
		}
	}
	return Latest
}

// GetReleasedDefault returns the default that the setting name has at version. found is
// false for Latest, and for a setting that version lacks.
func GetReleasedDefault(name string, version uint32) (text string, found bool) {
	for _, released := range releasedSchemas {
		if released.version == version {
			text, found = released.settingDefaults[name]
		}
	}
	return text, found
}
