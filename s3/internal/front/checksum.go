package front

import (
	"fmt"
	"reflect"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
)

// checksum is the value of an x-amz-checksum header. The zero value is none.
type checksum struct {
	algorithm types.ChecksumAlgorithm
	value     string // in base64, followed by -N if it is the checksum of N parts' checksums
}

// parseChecksum reads the form that [client.Attributes] has.
func parseChecksum(text string) checksum {
	algorithm, value, _ := strings.Cut(text, ":")
	return checksum{types.ChecksumAlgorithm(algorithm), value}
}

func (c checksum) String() string {
	if c.algorithm == "" {
		return ""
	}
	return string(c.algorithm) + ":" + c.value
}

func (c checksum) kind() types.ChecksumType {
	if c.algorithm == "" {
		return ""
	} else if strings.Contains(c.value, "-") {
		return types.ChecksumTypeComposite
	}
	return types.ChecksumTypeFullObject
}

// satisfies reports whether c is the checksum that a client gave, if it gave one. It may leave out the number of parts.
func (c checksum) satisfies(given checksum) bool {
	bare, _, _ := strings.Cut(c.value, "-")
	return given.value == "" || given == c || given == checksum{c.algorithm, bare}
}

// checksumField returns a field of the S3 message that is pointed to. Eight kinds of
// message each have one for each of ten algorithms, all named as ChecksumCRC32 is.
func checksumField(message any, algorithm types.ChecksumAlgorithm) (field **string, ok bool) {
	if value := reflect.ValueOf(message).Elem().FieldByName("Checksum" + string(algorithm)); value.IsValid() {
		field, ok = value.Addr().Interface().(**string)
	}
	return field, ok
}

// checksumIn returns the checksum that a message has.
func checksumIn(message any) checksum {
	for _, algorithm := range types.ChecksumAlgorithm("").Values() {
		if field, ok := checksumField(message, algorithm); ok && *field != nil && **field != "" {
			return checksum{algorithm, **field}
		}
	}
	return checksum{}
}

func (c checksum) addTo(message any) {
	if field, ok := checksumField(message, c.algorithm); ok {
		*field = &c.value
	}
}

func hashType(algorithm types.ChecksumAlgorithm) utils.HashType {
	if algorithm == "" {
		return utils.HashTypeNone
	}
	return utils.HashType(strings.ToLower(string(algorithm)))
}

// joinChecksums works out an object's checksum from those of its parts, of which it has at least one.
func joinChecksums(algorithm types.ChecksumAlgorithm, kind types.ChecksumType, parts []*part) (checksum, error) {
	if algorithm == "" {
		return checksum{}, nil
	}
	for _, p := range parts {
		if p.checksum.algorithm != algorithm {
			return checksum{}, invalidRequest(fmt.Sprintf("a %s cannot be checked unless the upload was created with that algorithm", algorithm))
		}
	}
	if kind == types.ChecksumTypeComposite || !utils.IsChecksumComposable(algorithm) {
		return checksumOfChecksums(algorithm, parts)
	}
	whole := parts[0].checksum
	for _, p := range parts[1:] {
		var err error
		if whole.value, err = utils.AddCRCChecksum(algorithm, whole.value, p.checksum.value, p.size); err != nil {
			return checksum{}, err
		}
	}
	return whole, nil
}

func checksumOfChecksums(algorithm types.ChecksumAlgorithm, parts []*part) (checksum, error) {
	sum, err := utils.NewCompositeChecksumReader(hashType(algorithm))
	if err != nil {
		return checksum{}, invalidRequest(fmt.Sprintf("a %s cannot be composite", algorithm))
	}
	for _, p := range parts {
		if err := sum.Process(p.checksum.value); err != nil {
			return checksum{}, err
		}
	}
	return checksum{algorithm, fmt.Sprintf("%s-%d", sum.Sum(), len(parts))}, nil
}
