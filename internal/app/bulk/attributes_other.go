//go:build !linux && !darwin

package bulk

import "errors"

func folderAttribute(_, _ string) []byte { return nil }

func setFolderAttribute(_, _ string, _ []byte) error { return errors.ErrUnsupported }
