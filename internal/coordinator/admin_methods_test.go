package coordinator

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/nimbara/nimbara/internal/auth/pki"
	"github.com/nimbara/nimbara/internal/base/testcheck"
)

func TestAdminMethodsExistAndNoStreamEscapesTheLog(t *testing.T) {
	unmatched := maps.Clone(adminMethods)
	for service, allowed := range audiences {
		if !slices.Contains(allowed.roles, pki.RoleAdmin) {
			continue
		}
		descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service))
		testcheck.RequireNoError(t, err)
		methods := descriptor.(protoreflect.ServiceDescriptor).Methods()
		for index := range methods.Len() {
			method := methods.Get(index)
			name := fmt.Sprintf("/%s/%s", service, method.Name())
			delete(unmatched, name)
			if (method.IsStreamingClient() || method.IsStreamingServer()) && adminMethods[name] == accessChange {
				t.Errorf("%s is a stream, which is not logged; expected a read in adminMethods", name)
			}
		}
	}
	if len(unmatched) > 0 {
		t.Errorf("adminMethods has %v, expected only methods that role admin may call", unmatched)
	}
}
