package gateway

import (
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
	handle    func(controller, fiber.Ctx) (*controllers.Response, error)
}

type resource struct {
	method   string
	isObject bool
}

// routes lists the operations of each resource. The first whose selector is present applies.
var routes = map[resource][]route{
	{http.MethodGet, false}: {
		{"location", metrics.ActionGetBucketLocation, controller.GetBucketLocation},
		{"tagging", metrics.ActionGetBucketTagging, controller.GetBucketTagging},
		{"versioning", metrics.ActionGetBucketVersioning, handleGetBucketVersioning},
		{"policy", metrics.ActionGetBucketPolicy, controller.GetBucketPolicy},
		{"cors", metrics.ActionGetBucketCors, controller.GetBucketCors},
		{"object-lock", metrics.ActionGetObjectLockConfiguration, controller.GetObjectLockConfiguration},
		{"acl", metrics.ActionGetBucketAcl, controller.GetBucketAcl},
		{"uploads", metrics.ActionListMultipartUploads, controller.ListMultipartUploads},
		{"versions", metrics.ActionListObjectVersions, handleListObjectVersions},
		{"website", metrics.ActionGetBucketWebsite, controller.GetBucketWebsite},
		{"", metrics.ActionListObjects, controller.ListObjects},
	},
	{http.MethodHead, false}: {{"", metrics.ActionHeadBucket, controller.HeadBucket}},
	{http.MethodPut, false}: {
		{"versioning", metrics.ActionPutBucketVersioning, handlePutBucketVersioning},
		{"", metrics.ActionCreateBucket, controller.CreateBucket},
	},
	{http.MethodPost, false}:   {{"delete", metrics.ActionDeleteObjects, handleDeleteObjects}},
	{http.MethodDelete, false}: {{"", metrics.ActionDeleteBucket, controller.DeleteBucket}},
	{http.MethodGet, true}: {
		{"tagging", metrics.ActionGetObjectTagging, handleGetObjectTagging},
		{"attributes", metrics.ActionGetObjectAttributes, handleGetObjectAttributes},
		{"uploadId", metrics.ActionListParts, controller.ListParts},
		{"", metrics.ActionGetObject, controller.GetObject},
	},
	{http.MethodHead, true}: {{"", metrics.ActionHeadObject, controller.HeadObject}},
	{http.MethodPut, true}: {
		{"tagging", metrics.ActionPutObjectTagging, handlePutObjectTagging},
		{"uploadId", metrics.ActionUploadPart, controller.UploadPart},
		{"", metrics.ActionPutObject, controller.PutObject},
	},
	{http.MethodPost, true}: {
		{"uploadId", metrics.ActionCompleteMultipartUpload, controller.CompleteMultipartUpload},
		{"uploads", metrics.ActionCreateMultipartUpload, controller.CreateMultipartUpload},
	},
	{http.MethodDelete, true}: {
		{"tagging", metrics.ActionDeleteObjectTagging, handleDeleteObjectTagging},
		{"uploadId", metrics.ActionAbortMultipartUpload, controller.AbortMultipartUpload},
		{"", metrics.ActionDeleteObject, controller.DeleteObject},
	},
}

// hasObjectData reports whether the body of the request is streamed to the cluster.
func (route route) hasObjectData() bool {
	return route.operation == metrics.ActionPutObject || route.operation == metrics.ActionUploadPart
}

// parseRoute returns the operation of request, or an S3 error if the gateway would not execute
// exactly what its query and headers ask for.
func parseRoute(request *fasthttp.Request, target requestTarget) (route, error) {
	requested := resource{method: string(request.Header.Method()), isObject: target.key != ""}
	if err := checkParameters(requested, request.URI().QueryArgs()); err != nil {
		return route{}, err
	}
	if err := checkHeaders(request.Header.All()); err != nil {
		return route{}, err
	}
	if target.bucket == "" && requested.method == http.MethodGet {
		return route{"", metrics.ActionListAllMyBuckets, controller.ListBuckets}, nil
	}
	selected, found := findRoute(request, requested)
	switch {
	case requested.method == http.MethodOptions:
		return route{}, errAccessDenied // No bucket has a CORS configuration.
	case !found && requested == resource{http.MethodPost, false} && target.bucket != "":
		return route{}, newNotImplementedError("Uploading with an HTML form")
	case !found || target.bucket == "":
		return route{}, s3err.GetMethodNotAllowedErr(requested.method, s3err.ResourceTypeService, nil)
	case request.Header.IsGet() || request.Header.IsHead():
		return selected, nil
	default:
		return selected, checkWrite(request, selected)
	}
}

func findRoute(request *fasthttp.Request, requested resource) (selected route, found bool) {
	query := request.URI().QueryArgs()
	for _, candidate := range routes[requested] {
		switch {
		case candidate.selector != "" && !query.Has(candidate.selector):
		case candidate.operation == metrics.ActionListObjects && string(query.Peek("list-type")) == "2":
			return route{"", metrics.ActionListObjectsV2, controller.ListObjectsV2}, true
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
	metrics.ActionCreateBucket:     middlewares.VerifyChecksums(false, false, false),
	metrics.ActionDeleteObjects:    middlewares.VerifyChecksums(false, true, true),
	metrics.ActionPutObjectTagging: middlewares.VerifyChecksums(false, true, false),
	metrics.ActionPutObject:        middlewares.VerifyChecksums(true, false, false),
	metrics.ActionUploadPart:       middlewares.VerifyChecksums(true, false, false),

	metrics.ActionPutBucketVersioning:     middlewares.VerifyChecksums(false, true, false),
	metrics.ActionCompleteMultipartUpload: verifyCompletionDigest,
}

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
	return controllers.ProcessHandlers(execute, "", &controllers.Services{})
}

// bucketListings merge the pages of all shards.
var bucketListings = []string{
	metrics.ActionListObjects, metrics.ActionListObjectsV2, metrics.ActionListObjectVersions,
	metrics.ActionListMultipartUploads,
}

func (request *request) runOperation(frontEnd controller, ctx fiber.Ctx) (*controllers.Response, error) {
	if slices.Contains(bucketListings, request.route.operation) {
		slot, err := request.filter.responseMemory.listingSlots.Acquire(request.ctx, 1)
		if err != nil {
			return &controllers.Response{}, err
		}
		defer slot.Release()
	}
	request.hideCopySource()
	response, err := request.route.handle(frontEnd, ctx)
	if err == nil && response.Data != nil {
		err = request.setDocument(response.Data)
		response.Data = nil
	}
	return response, err
}
