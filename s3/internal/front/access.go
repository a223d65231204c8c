package front

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/gofiber/fiber/v3"
	"github.com/versity/versitygw/s3response"
)

// GetBucketPolicy is what lets anyone read and list, and nobody write without signing.
func (f *front) GetBucketPolicy(_ context.Context, bucket string) ([]byte, error) {
	const policy = `{"Version":"2012-10-17","Statement":[{"Effect":"Allow","Principal":"*",` +
		`"Action":["s3:GetObject","s3:ListBucket","s3:GetBucketLocation"],"Resource":["arn:aws:s3:::%s","arn:aws:s3:::%[1]s/*"]}]}`
	if _, _, err := f.open(bucket); err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, policy, bucket), nil
}

// GetBucketAcl is called by versitygw for every request, so it asks whether the bucket exists only for those that
// are answered from the ACL or the policy alone. It grants nothing: see [front.showPublicACL].
func (f *front) GetBucketAcl(request context.Context, in *s3.GetBucketAclInput) (_ []byte, err error) {
	if query := httpOf(request).QueryArgs(); query.Has("acl") || query.Has("policy") || query.Has("policyStatus") {
		_, err = f.existing(*in.Bucket)
	}
	return []byte("{}"), err
}

// GetObjectAcl says whose an object is. It has its bucket's grants: see [front.showPublicACL].
func (f *front) GetObjectAcl(_ context.Context, in *s3.GetObjectAclInput) (*s3.GetObjectAclOutput, error) {
	_, err := f.stat(*in.Bucket, *in.Key)
	return &s3.GetObjectAclOutput{Owner: &types.Owner{ID: &f.owner}}, err
}

// GetBucketVersioning says that it has never been on: no object has a version ID. A name's own versions are not S3's.
func (f *front) GetBucketVersioning(_ context.Context, bucket string) (out s3response.GetBucketVersioningOutput, err error) {
	_, err = f.existing(bucket)
	return out, err
}

// showPublicACL puts the grants into the answer to GetBucketAcl or GetObjectAcl. versitygw cannot write one to a group.
func (f *front) showPublicACL(c fiber.Ctx) error {
	const grantee = `<Grant><Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type=`
	const acl = xml.Header + `<AccessControlPolicy xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Owner><ID>%s</ID></Owner><AccessControlList>` +
		grantee + `"CanonicalUser"><ID>%[1]s</ID></Grantee><Permission>FULL_CONTROL</Permission></Grant>` +
		grantee + `"Group"><URI>http://acs.amazonaws.com/groups/global/AllUsers</URI></Grantee><Permission>READ</Permission></Grant>` +
		`</AccessControlList></AccessControlPolicy>`
	if !isRead(c) || !c.Request().URI().QueryArgs().Has("acl") {
		return c.Next()
	}
	var answer struct{ Owner *struct{} } // Only an ACL has one there.
	if err := c.Next(); err != nil || c.Response().StatusCode() != http.StatusOK || c.Response().IsBodyStream() || xml.Unmarshal(c.Response().Body(), &answer) != nil || answer.Owner == nil {
		return err
	}
	return c.SendString(fmt.Sprintf(acl, f.owner))
}
