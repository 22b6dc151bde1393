// Package settings defines the cluster-wide settings that operators change with
// "nimbara admin set". The control group stores the values that differ from the
// defaults.
package settings

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Values is an immutable set of overrides. The zero value has every default.
type Values struct {
	texts  map[string]string
	parsed map[string]any
}

// Setting is the typed handle of one setting.
type Setting[T any] struct {
	name         string
	defaultValue T
}

// Definition describes a setting to operators.
type Definition struct {
	Name    string
	Default string
	// Development is the value that "nimbara dev up" sets, or empty for Default.
	Development string
	Help        string

	parse func(text string) (any, error)
}

// definitions is written only during package initialization.
var definitions = map[string]Definition{}

func define[T any](definition Definition, parse func(text string) (T, error)) Setting[T] {
	defaultValue, err := parse(definition.Default)
	if err != nil {
		panic(fmt.Sprintf("default of setting %s: %v", definition.Name, err))
	}
	definition.parse = func(text string) (any, error) { return parse(text) }
	definitions[definition.Name] = definition
	return Setting[T]{name: definition.Name, defaultValue: defaultValue}
}

// Get returns the setting's value in values.
func (setting Setting[T]) Get(values Values) T {
	if value, found := values.parsed[setting.name].(T); found {
		return value
	}
	return setting.defaultValue
}

// GetName returns the name that operators use.
func (setting Setting[T]) GetName() string { return setting.name }

// ListDefinitions returns every setting, ordered by name.
func ListDefinitions() []Definition {
	return slices.SortedFunc(maps.Values(definitions), func(left, right Definition) int {
		return strings.Compare(left.Name, right.Name)
	})
}

// GetDevelopmentOverrides returns the overrides of a local development cluster.
func GetDevelopmentOverrides() map[string]string {
	overrides := map[string]string{}
	for name, definition := range definitions {
		if definition.Development != "" {
			overrides[name] = definition.Development
		}
	}
	return overrides
}

// GetOverrides returns a copy of the overrides as text, keyed by setting name.
func (values Values) GetOverrides() map[string]string { return maps.Clone(values.texts) }

// WithOverrides returns values with overrides added. It fails on an unknown name,
// an invalid value or an inconsistent combination.
func (values Values) WithOverrides(overrides map[string]string) (Values, error) {
	result := Values{texts: map[string]string{}, parsed: map[string]any{}}
	maps.Copy(result.texts, values.texts)
	maps.Copy(result.parsed, values.parsed)
	for _, name := range slices.Sorted(maps.Keys(overrides)) {
		value, err := parseOverride(name, overrides[name])
		if err != nil {
			return Values{}, err
		}
		result.texts[name] = overrides[name]
		result.parsed[name] = value
	}
	if urgent, threshold := RepairUrgentThreshold.Get(result), RepairThreshold.Get(result); urgent > threshold {
		return Values{}, fmt.Errorf("%s is %d, expected at most %s (%d)",
			RepairUrgentThreshold.name, urgent, RepairThreshold.name, threshold)
	}
	return result, nil
}

func parseOverride(name, text string) (any, error) {
	definition, found := definitions[name]
	if !found {
		return nil, fmt.Errorf("unknown setting %q: \"nimbara admin settings\" lists the names", name)
	}
	value, err := definition.parse(text)
	if err != nil {
		return nil, fmt.Errorf("setting %s=%q: %w", name, text, err)
	}
	return value, nil
}

// ParseAssignments converts KEY=VALUE arguments to overrides.
func ParseAssignments(assignments []string) (map[string]string, error) {
	overrides := make(map[string]string, len(assignments))
	for _, assignment := range assignments {
		name, value, found := strings.Cut(assignment, "=")
		if !found {
			return nil, fmt.Errorf("setting %q has no value, expected KEY=VALUE", assignment)
		}
		name = strings.ToLower(strings.TrimSpace(name))
		overrides[name] = strings.TrimSpace(value)
		if err := checkByteCount(name, overrides[name]); err != nil {
			return nil, err
		}
	}
	return overrides, nil
}

// checkByteCount applies ParseBytes to text if the setting name takes it for a byte count, which alone has the type int64.
func checkByteCount(name, text string) error {
	value, _ := parseOverride(name, text) // WithOverrides reports an invalid value.
	if _, isByteCount := value.(int64); !isByteCount {
		return nil
	}
	if _, err := ParseBytes(text); err != nil {
		return fmt.Errorf("setting %s: %w", name, err)
	}
	return nil
}
