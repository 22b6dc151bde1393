package settings

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nimbara/nimbara/internal/model/feature"
)

// CheckOverrides returns an error unless each override has a name that featureVersion
// defines, and a valid value. It does not check their combination.
func CheckOverrides(overrides map[string]string, featureVersion uint32) error {
	for _, name := range slices.Sorted(maps.Keys(overrides)) {
		value, err := parseOverride(name, overrides[name])
		if err != nil {
			return err
		}
		timeout, _ := value.(time.Duration)
		if name == UploadCommitTimeout.name && timeout > MaxUploadCommitTimeout && featureVersion >= feature.Version4 {
			return fmt.Errorf("setting %s is %s, expected at most %s, so that a recovery override expires every ticket",
				name, timeout, MaxUploadCommitTimeout)
		}
		if err := feature.Require("setting "+name, feature.GetSettingVersion(name), featureVersion); err != nil {
			return err
		}
	}
	return nil
}

// WithDefaultsOf returns values with the defaults of the release that introduced
// featureVersion, so that a changed default does not change the effect of an older entry.
func (values Values) WithDefaultsOf(featureVersion uint32) (Values, error) {
	if featureVersion == feature.Latest {
		return values, nil
	}
	result := Values{texts: values.texts, parsed: map[string]any{}}
	for name, definition := range definitions {
		text, found := feature.GetReleasedDefault(name, featureVersion)
		if !found || text == definition.Default {
			continue
		}
		value, err := parseOverride(name, text)
		if err != nil {
			return Values{}, fmt.Errorf("default of feature version %d: %w", featureVersion, err)
		}
		result.parsed[name] = value
	}
	maps.Copy(result.parsed, values.parsed)
	return result, nil
}

// GetOverridesOf is GetOverrides for a program of featureVersion, which refuses newer names.
func (values Values) GetOverridesOf(featureVersion uint32) map[string]string {
	overrides := values.GetOverrides()
	maps.DeleteFunc(overrides, func(name, _ string) bool { return feature.GetSettingVersion(name) > featureVersion })
	return overrides
}
