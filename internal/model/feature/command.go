package feature

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

// ErrUnsupported reports a command, field, enum value or setting that the group's
// feature version lacks.
var ErrUnsupported = rpcerror.Define(codes.FailedPrecondition, "FEATURE_UNSUPPORTED",
	"not available until every coordinator runs a release that supports it")

// Require returns ErrUnsupported if version is below requiredVersion. subject names
// the operation in the error.
func Require(subject string, requiredVersion, version uint32) error {
	if version < requiredVersion {
		return fmt.Errorf("%s needs feature version %d and the cluster has %d: %w",
			subject, requiredVersion, version, ErrUnsupported)
	}
	return nil
}

// CheckCommand returns ErrUnsupported unless every replica of a group at version
// understands all populated fields of command. It precedes each proposal.
func CheckCommand(command proto.Message, version uint32) error {
	return visitMessages(command.ProtoReflect(), checkUnknownFields,
		func(message protoreflect.Message, field protoreflect.FieldDescriptor) error {
			if err := checkFieldVersion(field, version); err != nil {
				return err
			}
			return checkEnumValues(message, field, version)
		})
}

// EncodeCommand returns the encoding of command, or the error of CheckCommand.
func EncodeCommand(command proto.Message, version uint32) ([]byte, error) {
	encoded, err := proto.Marshal(command)
	if err != nil {
		return nil, fmt.Errorf("encode %T: %w", command, err)
	}
	if isEncodingSupported(command.ProtoReflect().Descriptor(), encoded, version) {
		return encoded, nil
	}
	return encoded, CheckCommand(command, version)
}

// DecodeCommand decodes a committed entry of a group at version. After an error, the
// replica cannot apply the entry as its peers do, and must stop.
func DecodeCommand(encoded []byte, command proto.Message, version uint32) error {
	if err := proto.Unmarshal(encoded, command); err != nil {
		return fmt.Errorf("decode %T of %d bytes: %w", command, len(encoded), err)
	}
	if isEncodingSupported(command.ProtoReflect().Descriptor(), encoded, version) {
		return nil
	}
	if version > Version1 {
		return CheckCommand(command, version)
	}
	// A Version1 program proposes the fields of a newer client unchecked and then ignores
	// them. Stopping here would let one such request stop every upgraded replica.
	ignoreMessage := func(protoreflect.Message) error { return nil }
	return visitMessages(command.ProtoReflect(), ignoreMessage,
		func(message protoreflect.Message, field protoreflect.FieldDescriptor) error {
			if getFieldVersion(field) > Version1 {
				return convertToUnknownField(message, field)
			}
			return checkEnumValues(message, field, Version1)
		})
}

func getFieldVersion(field protoreflect.FieldDescriptor) uint32 {
	return element{field.ContainingMessage().FullName(), int32(field.Number())}.getVersion()
}

func checkFieldVersion(field protoreflect.FieldDescriptor, version uint32) error {
	if version >= Latest {
		return nil
	}
	return Require(string(field.FullName()), getFieldVersion(field), version)
}

func checkUnknownFields(message protoreflect.Message) error {
	unknownFields := message.GetUnknown()
	if len(unknownFields) == 0 {
		return nil
	}
	number, _, _ := protowire.ConsumeTag(unknownFields)
	return fmt.Errorf("field %d of %s is unknown: %w", number, message.Descriptor().FullName(), ErrUnsupported)
}

func checkEnumValues(message protoreflect.Message, field protoreflect.FieldDescriptor, version uint32) error {
	enum := getElementDescriptor(field).Enum()
	if enum == nil {
		return nil
	}
	for _, value := range listElements(field, message.Get(field)) {
		descriptor := enum.Values().ByNumber(value.Enum())
		if descriptor == nil {
			return fmt.Errorf("value %d of %s is unknown: %w", value.Enum(), enum.FullName(), ErrUnsupported)
		}
		requiredVersion := element{enum.FullName(), int32(value.Enum())}.getVersion()
		if err := Require(string(descriptor.FullName()), requiredVersion, version); err != nil {
			return err
		}
	}
	return nil
}

// convertToUnknownField leaves message as a program without field would have decoded it.
func convertToUnknownField(message protoreflect.Message, field protoreflect.FieldDescriptor) error {
	isolated := message.New()
	isolated.Set(field, message.Get(field))
	encoding := proto.MarshalOptions{Deterministic: true}
	unknownFields, err := encoding.MarshalAppend(message.GetUnknown(), isolated.Interface())
	if err != nil {
		return fmt.Errorf("encode field %s: %w", field.FullName(), err)
	}
	message.Clear(field)
	message.SetUnknown(unknownFields)
	return nil
}

// visitMessages calls visitMessage for message and each message within it, and visitField
// for each of their populated fields, until the first error. visitField may clear its field.
func visitMessages(message protoreflect.Message, visitMessage func(protoreflect.Message) error,
	visitField func(protoreflect.Message, protoreflect.FieldDescriptor) error,
) error {
	err := visitMessage(message)
	if err != nil {
		return err
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		err = visitField(message, field)
		if err != nil || getElementDescriptor(field).Message() == nil || !message.Has(field) {
			return err == nil
		}
		for _, nested := range listElements(field, value) {
			err = visitMessages(nested.Message(), visitMessage, visitField)
			if err != nil {
				return false
			}
		}
		return true
	})
	return err
}

func getElementDescriptor(field protoreflect.FieldDescriptor) protoreflect.FieldDescriptor {
	if field.IsMap() {
		return field.MapValue()
	}
	return field
}

// listElements returns the elements of a list, the values of a map, or a singular value.
func listElements(field protoreflect.FieldDescriptor, value protoreflect.Value) []protoreflect.Value {
	var elements []protoreflect.Value
	switch {
	case field.IsMap():
		for _, mapValue := range value.Map().Range {
			elements = append(elements, mapValue)
		}
	case field.IsList():
		for index := range value.List().Len() {
			elements = append(elements, value.List().Get(index))
		}
	default:
		elements = append(elements, value)
	}
	return elements
}
