package grpcserver

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/nimbara/nimbara/internal/model/rpcerror"
)

// meterService returns a copy of service whose unary methods charge their decoded
// request and their response to the caller's connection.
func meterService(service *grpc.ServiceDesc) *grpc.ServiceDesc {
	metered := *service
	metered.Methods = slices.Clone(service.Methods)
	for index := range metered.Methods {
		metered.Methods[index].Handler = meterMethod(service.Methods[index].Handler)
	}
	return &metered
}

func meterMethod(handler grpc.MethodHandler) grpc.MethodHandler {
	return func(service any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		caller := getClient(ctx).connection
		var decodedSize int64
		defer func() { caller.addCharge(-decodedSize) }()
		response, err := handler(service, ctx, func(request any) error {
			// Every field of an empty message is unknown, so it keeps the encoding.
			var envelope emptypb.Empty
			if err := receive(&envelope); err != nil {
				return err
			}
			encoded := envelope.ProtoReflect().GetUnknown()
			message := request.(proto.Message)
			// An element of 2 bytes decodes to a struct of about 100.
			elementCount := countElements(encoded, message.ProtoReflect().Descriptor())
			if elementCount > MaxElementCount {
				return rpcerror.ToStatus(
					fmt.Errorf("request has %d list and map elements, expected at most %d: %w",
						elementCount, MaxElementCount, rpcerror.ErrResourceExhausted),
				)
			}
			decodedSize = int64(len(encoded) + elementCount*elementOverhead)
			caller.addCharge(decodedSize)
			if err := proto.Unmarshal(encoded, message); err != nil {
				return rpcerror.ToStatus(
					fmt.Errorf("decode the request: %s: %w", err.Error(), rpcerror.ErrInvalidArgument),
				)
			}
			return nil
		}, interceptor)
		if message, isMessage := response.(proto.Message); isMessage && err == nil {
			caller.chargeResponse(int64(proto.Size(message)))
		}
		return response, err
	}
}

// countElements returns the number of list and map elements in encoded, at any depth,
// up to its first malformed field. A packed list counts once. The recursion is as deep
// as the schema, in which no request contains itself.
func countElements(encoded []byte, message protoreflect.MessageDescriptor) (count int) {
	fields := message.Fields()
	for len(encoded) > 0 {
		number, wireType, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break
		}
		field := fields.ByNumber(number)
		if field != nil && field.Cardinality() == protoreflect.Repeated {
			count++
		}
		if field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(encoded)
			content, _ := protowire.ConsumeBytes(encoded[tagSize:])
			count += countElements(content, field.Message())
		}
		encoded = encoded[size:]
	}
	return count
}
