//go:build !linux && !darwin

package bulk

import "errors"

func attribute(_, _ string, _ int) []byte { return nil }

func setAttribute(_, _ string, _ []byte) error { return errors.ErrUnsupported }
