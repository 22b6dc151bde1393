package gateway

import (
	"cmp"
	"errors"
	"net/http"
	"slices"

	"github.com/gofiber/fiber/v3"
	"github.com/valyala/fasthttp"
	"github.com/versity/versitygw/metrics"
	"github.com/versity/versitygw/s3api/controllers"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"
)

// controller converts between HTTP and the methods of clusterBackend.
type controller = controllers.S3ApiController

// route is a supported operation.
type route struct {
	// selector is the query parameter that selects the operation, or empty for the default one.
	selector string
	// operation is one of the metrics.Action constants.
	operation string
	handle    handler
}

type resource struct {
	method   string
	isObject bool
}

// hasObjectData reports whether the body of the request is streamed to the cluster.
func (route route) hasObjectData() bool {
	return route.operation == metrics.ActionPutObject || route.operation == metrics.ActionUploadPart
}

// parseRoute returns the operation of request, or an S3 error if the gateway would not execute
// exactly what its query and headers ask for.
func parseRoute(request *fasthttp.Request, target requestTarget) (route, error) {
	if target.bucket == "" && request.URI().QueryArgs().Has(accountParameter) {
		return findAccountRoute(request)
	}
	requested := resource{method: string(request.Header.Method()), isObject: target.key != ""}
	if err := checkParameters(requested, request.URI().QueryArgs()); err != nil {
		return route{}, err
	}
	selected, found := findRoute(request, requested)
	if found && target.bucket != "" && selected.operation != metrics.ActionCreateBucket &&
		slices.Contains(publicACLs, string(request.Header.Peek("X-Amz-Acl"))) {
		// The error depends on the bucket's configuration, so it follows the authentication.
		selected.handle = newWriteHandler(http.StatusOK, refusePublicACL)
		return selected, nil
	}
	if err := cmp.Or(checkEncryptionHeaders(&request.Header, selected), checkHeaders(request.Header.All())); err != nil {
		return route{}, err
	}
	if target.bucket == "" && requested.method == http.MethodGet {
		return route{"", metrics.ActionListAllMyBuckets, controller.ListBuckets}, nil
	}
	switch {
	case requested.method == http.MethodOptions:
		return route{}, errAccessDenied // Only a bucket has CORS rules.
	case !found || target.bucket == "":
		return route{}, s3err.GetMethodNotAllowedErr(requested.method, s3err.ResourceTypeService, nil)
	case request.Header.IsGet() || request.Header.IsHead():
		return selected, nil
	default:
		return selected, checkWrite(request, requested, selected)
	}
}

func findRoute(request *fasthttp.Request, requested resource) (selected route, found bool) {
	query := request.URI().QueryArgs()
	for _, candidate := range routes[requested] {
		switch {
		case candidate.selector != "" && !query.Has(candidate.selector):
		case candidate.operation == metrics.ActionListObjects && string(query.Peek("list-type")) == "2":
			return route{"", metrics.ActionListObjectsV2, handleListObjectsV2}, true
		case candidate.operation == metrics.ActionPutObject && hasHeader(&request.Header, copySourceHeader):
			return route{"", metrics.ActionCopyObject, controller.CopyObject}, true
		case candidate.operation == metrics.ActionUploadPart && hasHeader(&request.Header, copySourceHeader):
			return route{"uploadId", metrics.ActionUploadPartCopy, controller.UploadPartCopy}, true
		default:
			return candidate, true
		}
	}
	return route{}, false
}

// checksumVerifiers has the operations whose bodies versitygw compares with their checksum headers.
// The arguments state whether the body is streamed, a body is required, and a checksum is required.
var checksumVerifiers = map[string]fiber.Handler{
	metrics.ActionCreateBucket:     verifyDocumentChecksums,
	metrics.ActionDeleteObjects:    middlewares.VerifyChecksums(false, true, true),
	metrics.ActionPutObjectTagging: middlewares.VerifyChecksums(false, true, false),
	metrics.ActionPutObject:        middlewares.VerifyChecksums(true, false, false),
	metrics.ActionUploadPart:       middlewares.VerifyChecksums(true, false, false),

	metrics.ActionPutBucketVersioning:     middlewares.VerifyChecksums(false, true, false),
	metrics.ActionCompleteMultipartUpload: verifyCompletionDigest,

	metrics.ActionPutObjectLockConfiguration:      verifyDocumentChecksums,
	metrics.ActionPutObjectRetention:              verifyDocumentChecksums,
	metrics.ActionPutObjectLegalHold:              verifyDocumentChecksums,
	metrics.ActionPutBucketLifecycleConfiguration: verifyDocumentChecksums,
	metrics.ActionPutBucketTagging:                verifyDocumentChecksums,
	metrics.ActionPutBucketCors:                   verifyDocumentChecksums,
	metrics.ActionPutBucketEncryption:             verifyDocumentChecksums,
	metrics.ActionPutPublicAccessBlock:            verifyDocumentChecksums,
	metrics.ActionPutBucketOwnershipControls:      verifyDocumentChecksums,
	metrics.ActionPutBucketAcl:                    verifyDocumentChecksums,
	metrics.ActionPutObjectAcl:                    verifyDocumentChecksums,
}

var verifyDocumentChecksums = middlewares.VerifyChecksums(false, false, false)

// newDispatcher returns the handler that executes the route of an authenticated request.
func newDispatcher(credentials *credentialCache, domain string) fiber.Handler {
	cluster := newBackend()
	frontEnd := controllers.New(cluster, credentials, nil, nil, nil, false, false, domain, 0)
	checkBucketOwner := middlewares.ParseAcl(cluster)
	execute := func(ctx fiber.Ctx) (*controllers.Response, error) {
		request := getRequest(ctx.RequestCtx())
		if verifyChecksums := checksumVerifiers[request.route.operation]; verifyChecksums != nil {
			if err := verifyChecksums(ctx); err != nil {
				return &controllers.Response{}, err
			}
		}
		if err := request.admitAccount(); err != nil {
			return &controllers.Response{}, err
		}
		request.closeAfterRevocation(getClientConnection(request.http).socket)
		utils.ContextKeyAccount.Set(ctx, request.account)
		if request.target.bucket != "" && request.route.operation != metrics.ActionCreateBucket {
			if err := checkBucketOwner(ctx); err != nil {
				return &controllers.Response{}, err
			}
		}
		response, err := request.runOperation(frontEnd, ctx)
		if _, isS3Error := errors.AsType[s3err.S3Error](err); !isS3Error {
			err = request.convertError(err) // versitygw would write it to standard error, which can block.
		}
		return response, err
	}
	recordError := func(ctx fiber.Ctx) (*controllers.Response, error) {
		response, err := execute(ctx)
		if err != nil {
			getRequest(ctx.RequestCtx()).entry.errorCode = findS3Error(err).BaseError().Code
		}
		return response, err
	}
	return controllers.ProcessHandlers(recordError, "", &controllers.Services{})
}

func (request *request) runOperation(frontEnd controller, ctx fiber.Ctx) (*controllers.Response, error) {
	request.hideCopySource()
	request.hideRetentionDate()
	response, err := request.route.handle(frontEnd, ctx)
	if err == nil && response.Data != nil {
		err = request.setDocument(response.Data)
		response.Data = nil
	}
	return response, err
}
