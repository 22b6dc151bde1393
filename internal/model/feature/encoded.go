package feature

import (
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// maxEncodedDepth bounds the recursion of isSupported. No command is nearly that deep.
const maxEncodedDepth = 32

// messageVersions has the versions of the fields of one message type, indexed by field number.
type messageVersions struct{ fields []fieldVersions }

type fieldVersions struct {
	// version is zero if the type has no such field.
	version  uint32
	wireType protowire.Type
	// message is nil unless the field has messages.
	message *messageVersions
	// enumValues is nil unless the field has enum values. It has the version of each.
	enumValues map[uint64]uint32
}

// commandVersions maps the descriptor of each type of command to its *messageVersions.
var commandVersions sync.Map

// isEncodingSupported reports true only if CheckCommand would accept the decoded command. It needs no reflection on the
// command, which takes longer than decoding it. It may report false for an unusual encoding of a supported command.
func isEncodingSupported(descriptor protoreflect.MessageDescriptor, encoded []byte, version uint32) bool {
	versions, found := commandVersions.Load(descriptor)
	if !found {
		versions = buildMessageVersions(descriptor, map[protoreflect.FullName]*messageVersions{})
		commandVersions.Store(descriptor, versions)
	}
	return versions.(*messageVersions).isSupported(encoded, version, maxEncodedDepth)
}

func buildMessageVersions(
	descriptor protoreflect.MessageDescriptor, visited map[protoreflect.FullName]*messageVersions,
) *messageVersions {
	if versions := visited[descriptor.FullName()]; versions != nil {
		return versions
	}
	versions := &messageVersions{}
	visited[descriptor.FullName()] = versions
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		described := fieldVersions{version: getFieldVersion(field), wireType: getWireType(field)}
		if field.Message() != nil {
			described.message = buildMessageVersions(field.Message(), visited)
		}
		if enum := field.Enum(); enum != nil {
			described.enumValues = map[uint64]uint32{}
			for valueIndex := range enum.Values().Len() {
				number := enum.Values().Get(valueIndex).Number()
				described.enumValues[uint64(number)] = element{enum.FullName(), int32(number)}.getVersion()
			}
		}
		for len(versions.fields) <= int(field.Number()) {
			versions.fields = append(versions.fields, fieldVersions{})
		}
		versions.fields[field.Number()] = described
	}
	return versions
}

// getWireType returns that of an unpacked value for an enum, so that each value is checked.
func getWireType(field protoreflect.FieldDescriptor) protowire.Type {
	switch kind := field.Kind(); {
	case kind == protoreflect.EnumKind:
		return protowire.VarintType
	case field.IsPacked(), kind == protoreflect.MessageKind, kind == protoreflect.BytesKind, kind == protoreflect.StringKind:
		return protowire.BytesType
	case kind == protoreflect.Fixed64Kind, kind == protoreflect.Sfixed64Kind, kind == protoreflect.DoubleKind:
		return protowire.Fixed64Type
	case kind == protoreflect.Fixed32Kind, kind == protoreflect.Sfixed32Kind, kind == protoreflect.FloatKind:
		return protowire.Fixed32Type
	default:
		return protowire.VarintType
	}
}

func (versions *messageVersions) isSupported(encoded []byte, version uint32, remainingDepth int) bool {
	for len(encoded) > 0 {
		number, wireType, tagSize := protowire.ConsumeTag(encoded)
		if tagSize < 0 || int(number) >= len(versions.fields) {
			return false
		}
		field := &versions.fields[number]
		if field.version == 0 || field.version > version || wireType != field.wireType {
			return false
		}
		valueSize := protowire.ConsumeFieldValue(number, wireType, encoded[tagSize:])
		if valueSize < 0 || !field.isValueSupported(encoded[tagSize:], version, remainingDepth) {
			return false
		}
		encoded = encoded[tagSize+valueSize:]
	}
	return true
}

// isValueSupported requires that encoded starts with a complete value of the field's wire type.
func (field *fieldVersions) isValueSupported(encoded []byte, version uint32, remainingDepth int) bool {
	switch {
	case field.message != nil:
		nested, _ := protowire.ConsumeBytes(encoded)
		return remainingDepth > 0 && field.message.isSupported(nested, version, remainingDepth-1)
	case field.enumValues != nil:
		value, _ := protowire.ConsumeVarint(encoded)
		valueVersion, isKnown := field.enumValues[value]
		return isKnown && valueVersion <= version
	default:
		return true
	}
}
