# Access log
