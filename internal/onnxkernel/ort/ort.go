// Package ort calls the C interface of onnxruntime, without cgo.
package ort

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"unsafe"

	"github.com/ebitengine/purego"
)

// apiVersion is the version of struct OrtApi. Each function has its index in that struct.
const apiVersion = 24

const (
	getErrorMessage                  = 2
	createEnv                        = 3
	disableTelemetryEvents           = 6
	createSessionFromArray           = 8
	run                              = 9
	createSessionOptions             = 10
	setOptimizedModelFilePath        = 11
	setSessionGraphOptimizationLevel = 23
	setIntraOpNumThreads             = 24
	createTensorWithDataAsOrtValue   = 49
	getTensorMutableData             = 51
	getTensorElementType             = 60
	getDimensionsCount               = 61
	getDimensions                    = 62
	getTensorTypeAndShape            = 65
	createCPUMemoryInfo              = 69
	releaseStatus                    = 93
	releaseSession                   = 95
	releaseValue                     = 96
	releaseTensorTypeAndShapeInfo    = 99
	releaseSessionOptions            = 100
	functionCount                    = 101

	logLevelFatal = 4
)

// The element types of ONNX.
const (
	TypeFloat32 int32 = 1
	TypeUint8   int32 = 2
	TypeInt8    int32 = 3
	TypeUint16  int32 = 4
	TypeInt16   int32 = 5
	TypeInt32   int32 = 6
	TypeInt64   int32 = 7
	TypeBool    int32 = 9
	TypeFloat64 int32 = 11
)

// Optimization says how far onnxruntime rewrites a graph.
type Optimization uintptr

// OptimizeBasic folds constants and fuses standard operators. OptimizeAll also depends on the CPU.
const (
	OptimizeNothing Optimization = 0
	OptimizeBasic   Optimization = 1
	OptimizeAll     Optimization = 99
)

// Runtime is a loaded library. It is never unloaded.
type Runtime struct {
	functions               *[functionCount]uintptr
	readErrorMessage        func(status uintptr) string
	environment, memoryInfo uintptr
}

// Load opens the shared library at path.
func Load(path string) (*Runtime, error) {
	library, err := purego.Dlopen(path, purego.RTLD_NOW)
	if err != nil {
		return nil, err
	}
	var getAPIBase func() *uintptr
	var getAPI func(version uint32) *[functionCount]uintptr
	purego.RegisterLibFunc(&getAPIBase, library, "OrtGetApiBase")
	purego.RegisterFunc(&getAPI, *getAPIBase())
	r := &Runtime{functions: getAPI(apiVersion)}
	if r.functions == nil {
		return nil, fmt.Errorf("%s lacks version %d of the C interface", path, apiVersion)
	}
	purego.RegisterFunc(&r.readErrorMessage, r.functions[getErrorMessage])
	if err := r.call(createEnv, logLevelFatal, uintptr(unsafe.Pointer(newCString(""))), uintptr(unsafe.Pointer(&r.environment))); err != nil {
		return nil, err
	}
	return r, errors.Join(r.call(disableTelemetryEvents, r.environment), r.call(createCPUMemoryInfo, 0, 0, uintptr(unsafe.Pointer(&r.memoryInfo))))
}

func newCString(text string) *byte { return &append([]byte(text), 0)[0] }

// call invokes a function that returns a status. The directive keeps the objects whose addresses it gets alive and in place.
//
//go:uintptrescapes
func (r *Runtime) call(function int, arguments ...uintptr) error {
	status, _, _ := purego.SyscallN(r.functions[function], arguments...)
	if status == 0 {
		return nil
	}
	defer r.release(releaseStatus, status)
	return fmt.Errorf("onnxruntime: %s", r.readErrorMessage(status))
}

func (r *Runtime) release(function int, object uintptr) {
	purego.SyscallN(r.functions[function], object)
}

// Options describes a Session.
type Options struct {
	InputName    string
	InputShape   []int64
	OutputNames  []string
	Optimization Optimization
	// OptimizedPath, if set, receives the model after the optimization.
	OptimizedPath string
}

// Session runs a model with one float32 input, on the calling thread.
type Session struct {
	runtime     *Runtime
	handle      uintptr
	inputShape  []int64
	inputName   *byte
	outputNames []*byte
}

// NewSession loads the content of an ONNX file.
func (r *Runtime) NewSession(model []byte, options Options) (*Session, error) {
	s := &Session{runtime: r, inputShape: options.InputShape, inputName: newCString(options.InputName)}
	for _, name := range options.OutputNames {
		s.outputNames = append(s.outputNames, newCString(name))
	}
	var settings uintptr
	if err := r.call(createSessionOptions, uintptr(unsafe.Pointer(&settings))); err != nil {
		return nil, err
	}
	defer r.release(releaseSessionOptions, settings)
	if err := errors.Join(
		r.call(setIntraOpNumThreads, settings, 1),
		r.call(setSessionGraphOptimizationLevel, settings, uintptr(options.Optimization)),
		r.call(setOptimizedModelFilePath, settings, uintptr(unsafe.Pointer(newCString(options.OptimizedPath)))),
	); err != nil {
		return nil, err
	}
	err := r.call(createSessionFromArray, r.environment, uintptr(unsafe.Pointer(unsafe.SliceData(model))), uintptr(len(model)), settings, uintptr(unsafe.Pointer(&s.handle)))
	if err != nil {
		return nil, err
	}
	return s, nil
}

// Close frees the session.
func (s *Session) Close() { s.runtime.release(releaseSession, s.handle) }

// Tensor is an output, whose elements are converted to float32.
type Tensor struct {
	ElementType int32
	Shape       []int64
	Values      []float32
}

// Run returns the outputs in the order of Options.OutputNames.
func (s *Session) Run(input []float32) (outputs []Tensor, err error) {
	r, inputValue, outputValues := s.runtime, uintptr(0), make([]uintptr, len(s.outputNames))
	defer runtime.KeepAlive(input)
	if err := r.call(createTensorWithDataAsOrtValue, r.memoryInfo, uintptr(unsafe.Pointer(&input[0])), uintptr(len(input))*unsafe.Sizeof(input[0]),
		uintptr(unsafe.Pointer(&s.inputShape[0])), uintptr(len(s.inputShape)), uintptr(TypeFloat32), uintptr(unsafe.Pointer(&inputValue))); err != nil {
		return nil, err
	}
	defer r.release(releaseValue, inputValue)
	if err := r.call(run, s.handle, 0, uintptr(unsafe.Pointer(&s.inputName)), uintptr(unsafe.Pointer(&inputValue)), 1,
		uintptr(unsafe.Pointer(&s.outputNames[0])), uintptr(len(outputValues)), uintptr(unsafe.Pointer(&outputValues[0]))); err != nil {
		return nil, err
	}
	for _, value := range outputValues {
		tensor, copyError := r.copyTensor(value)
		r.release(releaseValue, value)
		outputs, err = append(outputs, tensor), errors.Join(err, copyError)
	}
	return outputs, err
}

func (r *Runtime) copyTensor(value uintptr) (tensor Tensor, err error) {
	var description, rank uintptr
	var data unsafe.Pointer
	if err := r.call(getTensorTypeAndShape, value, uintptr(unsafe.Pointer(&description))); err != nil {
		return tensor, err
	}
	defer r.release(releaseTensorTypeAndShapeInfo, description)
	err = r.call(getDimensionsCount, description, uintptr(unsafe.Pointer(&rank)))
	tensor.Shape = make([]int64, rank)
	if err := errors.Join(err,
		r.call(getDimensions, description, uintptr(unsafe.Pointer(unsafe.SliceData(tensor.Shape))), rank),
		r.call(getTensorElementType, description, uintptr(unsafe.Pointer(&tensor.ElementType))),
		r.call(getTensorMutableData, value, uintptr(unsafe.Pointer(&data))),
	); err != nil {
		return tensor, err
	}
	switch count := CountElements(tensor.Shape); tensor.ElementType {
	case TypeFloat32:
		tensor.Values = slices.Clone(unsafe.Slice((*float32)(data), count))
	case TypeInt64:
		tensor.Values = convertElements[int64](data, count)
	case TypeInt32:
		tensor.Values = convertElements[int32](data, count)
	case TypeUint8, TypeBool:
		tensor.Values = convertElements[uint8](data, count)
	default:
		return tensor, fmt.Errorf("a tensor has ONNX element type %d, expected float32, int64, int32, uint8 or bool", tensor.ElementType)
	}
	return tensor, nil
}

func convertElements[T int64 | int32 | uint8](data unsafe.Pointer, count int) (values []float32) {
	for _, element := range unsafe.Slice((*T)(data), count) {
		values = append(values, float32(element))
	}
	return values
}

// CountElements returns the product of shape.
func CountElements(shape []int64) int {
	count := 1
	for _, size := range shape {
		count *= int(size)
	}
	return count
}
