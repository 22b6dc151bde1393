package breadth

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/nimbara/nimbara/client"
	"github.com/nimbara/nimbara/internal/lab/s3client"
	"github.com/nimbara/nimbara/internal/lab/testbed"
	"github.com/nimbara/nimbara/internal/model/config"
)

// access is one of the interfaces through which a customer uses testbed.Bucket.
type access interface {
	putObject(ctx context.Context, key string, body io.Reader, size int64) error
	getRange(ctx context.Context, key string, offset, length int64, output io.Writer) error
	// listNames visits the keys under prefix, or with the delimiter "/" the common prefixes.
	listNames(ctx context.Context, prefix, delimiter string, visit func(name string)) error
	deletePrefix(ctx context.Context, prefix string) error
}

func newAccess(name string, bed *testbed.Testbed) (access, error) {
	switch name {
	case "client":
		return clientAccess{bed.Client}, nil
	case "s3":
		return newS3Access(bed)
	default:
		executable, err := os.Executable()
		return commandAccess{
			program:    filepath.Join(filepath.Dir(executable), "nimbara"),
			configPath: bed.GetClientConfigPath(),
		}, err
	}
}

type clientAccess struct{ cluster *client.Client }

func (via clientAccess) putObject(ctx context.Context, key string, body io.Reader, size int64) error {
	_, err := via.cluster.Put(ctx, testbed.Bucket, key, body, size, client.PutOptions{})
	return err
}

func (via clientAccess) getRange(ctx context.Context, key string, offset, length int64, output io.Writer) error {
	reader, err := via.cluster.Get(
		ctx, testbed.Bucket, key, client.GetOptions{Range: &client.Range{Offset: offset, Length: length}},
	)
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = io.Copy(output, reader)
	return err
}

func (via clientAccess) listNames(ctx context.Context, prefix, delimiter string, visit func(string)) error {
	for page, err := range via.cluster.ListPages(ctx, testbed.Bucket, client.ListOptions{Prefix: prefix, Delimiter: delimiter}) {
		if err != nil {
			return err
		}
		for _, object := range page.Objects {
			visit(object.Key)
		}
		for _, name := range page.CommonPrefixes {
			visit(name)
		}
	}
	return nil
}

func (via clientAccess) deletePrefix(ctx context.Context, prefix string) error {
	var deletions []client.Deletion
	err := via.listNames(ctx, prefix, "", func(key string) { deletions = append(deletions, client.Deletion{Key: key}) })
	if err != nil {
		return err
	}
	results, err := via.cluster.DeleteMany(ctx, testbed.Bucket, deletions)
	return errors.Join(append(results, err)...)
}

// s3Access uses the AWS SDK, without retries and with unsigned payloads.
type s3Access struct{ service *s3.Client }

func newS3Access(bed *testbed.Testbed) (s3Access, error) {
	endpoints, err := bed.ListEndpoints()
	if err != nil {
		return s3Access{}, err
	}
	key := bed.GetCredentials()
	unsignedPayload := s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
	return s3Access{s3client.NewSDKClient(endpoints[0], key.AccessKey, key.SecretKey, unsignedPayload)}, nil
}

func (via s3Access) putObject(ctx context.Context, key string, body io.Reader, size int64) error {
	_, err := via.service.PutObject(
		ctx, &s3.PutObjectInput{Bucket: new(testbed.Bucket), Key: &key, Body: body, ContentLength: &size},
	)
	return err
}

func (via s3Access) getRange(ctx context.Context, key string, offset, length int64, output io.Writer) error {
	response, err := via.service.GetObject(ctx, &s3.GetObjectInput{
		Bucket: new(testbed.Bucket), Key: &key, Range: new(fmt.Sprintf("bytes=%d-%d", offset, offset+length-1)),
	})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(output, response.Body)
	return err
}

func (via s3Access) visitPages(
	ctx context.Context, prefix, delimiter string, visit func(*s3.ListObjectsV2Output) error,
) error {
	pages := s3.NewListObjectsV2Paginator(
		via.service, &s3.ListObjectsV2Input{Bucket: new(testbed.Bucket), Prefix: &prefix, Delimiter: &delimiter},
	)
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err == nil {
			err = visit(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (via s3Access) listNames(ctx context.Context, prefix, delimiter string, visit func(string)) error {
	return via.visitPages(ctx, prefix, delimiter, func(page *s3.ListObjectsV2Output) error {
		for _, object := range page.Contents {
			visit(aws.ToString(object.Key))
		}
		for _, common := range page.CommonPrefixes {
			visit(aws.ToString(common.Prefix))
		}
		return nil
	})
}

func (via s3Access) deletePrefix(ctx context.Context, prefix string) error {
	return via.visitPages(ctx, prefix, "", func(page *s3.ListObjectsV2Output) error {
		deletion := types.Delete{Quiet: new(true)}
		for _, object := range page.Contents {
			deletion.Objects = append(deletion.Objects, types.ObjectIdentifier{Key: object.Key})
		}
		response, err := via.service.DeleteObjects(
			ctx, &s3.DeleteObjectsInput{Bucket: new(testbed.Bucket), Delete: &deletion},
		)
		if err == nil && len(response.Errors) > 0 {
			return fmt.Errorf("%d deletions failed, the first with %s",
				len(response.Errors), aws.ToString(response.Errors[0].Message))
		}
		return err
	})
}

// commandAccess starts one nimbara process per operation, with the content in pipes.
type commandAccess struct{ program, configPath string }

func formatLocation(key string) string { return "nimbara://" + testbed.Bucket + "/" + key }

func (via commandAccess) runCommand(ctx context.Context, input io.Reader, output io.Writer, arguments ...string) error {
	var messages bytes.Buffer
	command := exec.CommandContext(ctx, via.program, arguments...)
	command.Env = append(os.Environ(), config.ClientVariable+"="+via.configPath)
	command.Stdin = input
	command.Stdout = output
	command.Stderr = &messages
	if err := command.Run(); err != nil {
		return fmt.Errorf("nimbara %v: %w: %s", arguments, err, &messages)
	}
	return nil
}

func (via commandAccess) putObject(ctx context.Context, key string, body io.Reader, _ int64) error {
	return via.runCommand(ctx, body, nil, "cp", "-", formatLocation(key))
}

func (via commandAccess) getRange(ctx context.Context, key string, offset, length int64, output io.Writer) error {
	return via.runCommand(
		ctx,
		nil,
		output,
		"cat",
		"--offset",
		strconv.FormatInt(offset, 10),
		"--length",
		strconv.FormatInt(length, 10),
		formatLocation(key),
	)
}

func (via commandAccess) listNames(ctx context.Context, prefix, delimiter string, visit func(string)) error {
	var output bytes.Buffer
	err := via.runCommand(
		ctx, nil, &output, "ls", "--recursive="+strconv.FormatBool(delimiter == ""), formatLocation(prefix),
	)
	if err != nil {
		return err
	}
	lines := bufio.NewScanner(&output)
	for lines.Scan() {
		visit(string(lines.Bytes()[bytes.LastIndexByte(lines.Bytes(), ' ')+1:]))
	}
	return lines.Err()
}

func (via commandAccess) deletePrefix(ctx context.Context, prefix string) error {
	return via.runCommand(ctx, nil, nil, "rm", "-r", formatLocation(prefix))
}
