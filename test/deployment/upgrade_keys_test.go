package deployment

import (
	"errors"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"github.com/nimbara/nimbara/internal/base/testcheck"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/operator/admin"
)

// listScopedKeyCommands must fail while any coordinator could take their keys for unrestricted ones.
func listScopedKeyCommands() (commands []string) {
	for _, flag := range []string{"--allow read", "--prefix team/", "--expires 1h"} {
		commands = append(commands, "nimbara admin key create customer "+flag)
	}
	return commands
}

func (cluster upgrade) checkScopedKeyAtPreviousGateway() {
	t := cluster.t
	key := runAdminJSON[admin.Key](cluster.site, "key create customer --allow write --prefix team/")
	store := s3client.NewSDKClient("http://"+cluster.hosts["gateway"]+":7180", key.AccessKey, key.SecretKey)
	putObject := func(key string) error {
		_, err := store.PutObject(t.Context(), &s3.PutObjectInput{Bucket: new("upgrade"), Key: &key})
		return err
	}
	testcheck.RequireNoError(t, putObject("team/key"))
	_, deletionError := store.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: new("upgrade"), Key: new("team/key")})
	for name, err := range map[string]error{
		"put outside the prefix": putObject("other"), "overwrite": putObject("team/key"), "deletion": deletionError,
	} {
		if refusal, isRefusal := errors.AsType[smithy.APIError](err); !isRefusal || refusal.ErrorCode() != "AccessDenied" {
			t.Errorf("the %s returned %v, expected AccessDenied", name, err)
		}
	}
}
