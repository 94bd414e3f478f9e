//go:build !amd64 || purego

package ifma

// IsSupported reports whether this processor can run HasSmallOrderSum.
func IsSupported() bool { return false }

// HasSmallOrderSum must not be called on this processor.
func HasSmallOrderSum([]Term) bool { panic("ifma: unsupported processor") }
