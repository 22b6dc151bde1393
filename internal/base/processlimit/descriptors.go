package processlimit

// fallbackDescriptorLimit applies where the operating system reports none.
const fallbackDescriptorLimit = 1024
