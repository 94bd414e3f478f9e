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
	addSessionConfigEntry            = 130
	functionCount                    = 131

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
		// This fusion moves the zeros of a Pad into the padding of a MaxPool, which counts as minus infinity.
		r.call(addSessionConfigEntry, settings, uintptr(unsafe.Pointer(newCString("optimization.disable_specified_optimizers"))), uintptr(unsafe.Pointer(newCString("Pad_Fusion")))),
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

// Tensor is an output. It has Values if its ElementType is TypeFloat32, and otherwise Integers.
type Tensor struct {
	ElementType int32
	Shape       []int64
	Values      []float32
	Integers    []int64
}

// View is an output in onnxruntime's memory.
type View struct {
	elementType int32
	shape       []int64
	data        unsafe.Pointer
}

// VisitOutputs runs the model, and calls visit in the order of Options.OutputNames. A view is valid only during its call.
func (s *Session) VisitOutputs(input []float32, visit func(index int, view View)) (err error) {
	r, inputValue, outputValues := s.runtime, uintptr(0), make([]uintptr, len(s.outputNames))
	defer runtime.KeepAlive(input)
	if err := r.call(createTensorWithDataAsOrtValue, r.memoryInfo, uintptr(unsafe.Pointer(&input[0])), uintptr(len(input))*unsafe.Sizeof(input[0]),
		uintptr(unsafe.Pointer(&s.inputShape[0])), uintptr(len(s.inputShape)), uintptr(TypeFloat32), uintptr(unsafe.Pointer(&inputValue))); err != nil {
		return err
	}
	defer r.release(releaseValue, inputValue)
	if err := r.call(run, s.handle, 0, uintptr(unsafe.Pointer(&s.inputName)), uintptr(unsafe.Pointer(&inputValue)), 1,
		uintptr(unsafe.Pointer(&s.outputNames[0])), uintptr(len(outputValues)), uintptr(unsafe.Pointer(&outputValues[0]))); err != nil {
		return err
	}
	for index, value := range outputValues {
		view, viewError := r.openView(value)
		if err = errors.Join(err, viewError); err == nil {
			visit(index, view)
		}
		r.release(releaseValue, value)
	}
	return err
}

func (r *Runtime) openView(value uintptr) (view View, err error) {
	var description, rank uintptr
	if err := r.call(getTensorTypeAndShape, value, uintptr(unsafe.Pointer(&description))); err != nil {
		return view, err
	}
	defer r.release(releaseTensorTypeAndShapeInfo, description)
	err = r.call(getDimensionsCount, description, uintptr(unsafe.Pointer(&rank)))
	view.shape = make([]int64, rank)
	err = errors.Join(err,
		r.call(getDimensions, description, uintptr(unsafe.Pointer(unsafe.SliceData(view.shape))), rank),
		r.call(getTensorElementType, description, uintptr(unsafe.Pointer(&view.elementType))),
		r.call(getTensorMutableData, value, uintptr(unsafe.Pointer(&view.data))),
	)
	if err == nil && !slices.Contains([]int32{TypeFloat32, TypeInt64, TypeInt32, TypeUint8, TypeBool}, view.elementType) {
		err = fmt.Errorf("a tensor has ONNX element type %d, expected float32, int64, int32, uint8 or bool", view.elementType)
	}
	return view, err
}

// GetBytes returns the elements of a tensor of TypeUint8, without copying them.
func (v View) GetBytes() []byte { return unsafe.Slice((*byte)(v.data), CountElements(v.shape)) }

// Copy returns the elements in Go's memory.
func (v View) Copy() Tensor {
	tensor := Tensor{ElementType: v.elementType, Shape: v.shape}
	switch count := CountElements(v.shape); v.elementType {
	case TypeFloat32:
		tensor.Values = slices.Clone(unsafe.Slice((*float32)(v.data), count))
	case TypeInt64:
		tensor.Integers = copyIntegers[int64](v.data, count)
	case TypeInt32:
		tensor.Integers = copyIntegers[int32](v.data, count)
	default:
		tensor.Integers = copyIntegers[uint8](v.data, count)
	}
	return tensor
}

func copyIntegers[T int64 | int32 | uint8](data unsafe.Pointer, count int) (integers []int64) {
	for _, element := range unsafe.Slice((*T)(data), count) {
		integers = append(integers, int64(element))
	}
	return integers
}

// CountElements returns the product of shape.
func CountElements(shape []int64) int {
	count := 1
	for _, size := range shape {
		count *= int(size)
	}
	return count
}
